//! Looks into the answers that have the status 200.
//!
//! S3 can fail after it has sent that status. And `object_store` takes any XML that has no entries for an empty listing,
//! which would hide from an old cluster that its bucket is newer.

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use quick_xml::Reader;
use quick_xml::events::Event;

use super::requests;

/// Makes clients that fail unless an answer is a success in its body too.
#[derive(Debug)]
pub struct Checking;

impl HttpConnector for Checking {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(CheckingClient(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct CheckingClient(HttpClient);

#[async_trait]
impl HttpService for CheckingClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = requests::kind_of(&request) == "LIST";
        // An object's bytes have checksums of their own.
        let is_download = requests::kind_of(&request) == "GET";
        requests::note(&request);
        let response = self.0.execute(request).await?;
        if is_download || !response.status().is_success() {
            return Ok(response);
        }
        let (mut head, body) = response.into_parts();
        let body = body.bytes().await?;
        let outline = Outline::of(&body);
        if outline.roots.iter().any(|root| root == b"Error") {
            head.status = 500.try_into().expect("that is a status");
        } else if is_listing && !outline.is_whole_listing() {
            let cause = std::io::Error::other("the server's answer is not a whole listing");
            return Err(HttpError::new(HttpErrorKind::Decode, cause));
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// The top two levels of an XML document.
#[derive(Default)]
struct Outline {
    roots: Vec<Vec<u8>>,
    /// Each name, with its text.
    children: Vec<(Vec<u8>, Vec<u8>)>,
    is_well_formed: bool,
}

impl Outline {
    fn of(body: &[u8]) -> Outline {
        let (mut reader, mut outline, mut depth) = (Reader::from_reader(body), Outline::default(), 0usize);
        reader.config_mut().expand_empty_elements = true;
        while let Ok(event) = reader.read_event() {
            match event {
                Event::Start(tag) => {
                    match depth {
                        0 => outline.roots.push(tag.local_name().as_ref().to_vec()),
                        1 => outline.children.push((tag.local_name().as_ref().to_vec(), Vec::new())),
                        _ => {}
                    }
                    depth += 1;
                }
                Event::End(_) => depth = depth.saturating_sub(1),
                Event::Text(text) if depth == 2 => {
                    outline.children.last_mut().into_iter().for_each(|(_, all)| all.extend(text.trim_ascii()));
                }
                Event::Eof => return Outline { is_well_formed: depth == 0, ..outline },
                _ => {}
            }
        }
        outline
    }

    /// A page that is not the last must say where the next begins, or the listing would seem to end with it.
    fn is_whole_listing(&self) -> bool {
        let text = |name: &str| self.children.iter().find(|it| it.0 == name.as_bytes()).map(|it| &it.1[..]);
        let is_last = text("IsTruncated").is_none_or(|it| it.eq_ignore_ascii_case(b"false"));
        self.is_well_formed
            && self.roots == [b"ListBucketResult"]
            && text("Error").is_none()
            && (is_last || text("NextContinuationToken").is_some_and(|token| !token.is_empty()))
    }
}
