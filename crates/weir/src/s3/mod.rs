//! Objects in S3, through the `object_store` crate. Retries, checksums and deletion are the store's.

mod answers;
mod credentials;
mod requests;
#[cfg(test)]
mod tests;

use std::cell::{Cell, LazyCell};
use std::error::Error;
use std::ops::Range;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, RetryConfig};
use tokio::runtime::{self, Runtime};
use weir_engine::connections::S3;
use weir_engine::{ObjectError, Objects};

use self::credentials::CredentialsFile;
pub use self::requests::BUCKET_REQUESTS_VARIABLE;

/// Signing an upload hashes all of it, which must not hold up the job's thread and its heartbeats.
static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = runtime::Builder::new_multi_thread().worker_threads(2).thread_name("s3").enable_all().build();
    runtime.expect("the operating system has no room for two threads")
});

/// The caller gives up on a request much sooner, by a limit that depends on its size.
const LONGEST_REQUEST: Duration = Duration::from_secs(86_400);

/// One prefix of one bucket.
pub struct S3Objects {
    location: String,
    client: Client,
    /// One whose uploads lack the header `x-amz-checksum-sha256`. A bucket with Object Lock demands that header, and some
    /// servers refuse it. The signature covers the same digest either way.
    plain_client: LazyCell<Client, Box<dyn FnOnce() -> Client>>,
    /// Whether the last upload that went through was plain.
    is_plain: Cell<bool>,
}

/// If the settings make no sense, every request says so, which brings it into `weir status`.
type Client = Result<Arc<dyn ObjectStore>, ObjectError>;

impl S3Objects {
    /// Connects to nothing yet.
    pub fn new(settings: &S3) -> S3Objects {
        S3Objects::with_defaults(AmazonS3Builder::from_env(), settings.clone())
    }

    fn with_defaults(defaults: AmazonS3Builder, settings: S3) -> S3Objects {
        S3Objects {
            location: format!("s3://{}/{}", settings.bucket, settings.prefix),
            client: client(defaults.clone().with_checksum_algorithm(Checksum::SHA256), &settings),
            plain_client: LazyCell::new(Box::new(move || client(defaults, &settings))),
            is_plain: Cell::new(false),
        }
    }

    /// The bucket that a cluster's `settings` name, if any.
    pub fn of_cluster(settings: &weir_catalog::settings::Settings) -> Option<Rc<dyn Objects>> {
        Some(Rc::new(S3Objects::new(&weir_engine::Settings::from_catalog(settings).1.s3?)))
    }

    async fn send<T: Send + 'static, Reply: Future<Output = object_store::Result<T>> + Send + 'static>(
        &self,
        request: impl FnOnce(Arc<dyn ObjectStore>) -> Reply,
    ) -> Result<T, ObjectError> {
        run(request(self.client.clone()?)).await.map_err(|error| explain(&error))
    }

    async fn upload(
        &self,
        name: &str,
        pieces: &[Bytes],
        is_plain: bool,
    ) -> Result<object_store::Result<()>, ObjectError> {
        let client = if is_plain { &*self.plain_client } else { &self.client }.clone()?;
        let (path, payload) = (Path::from(name), pieces.iter().cloned().collect());
        let outcome = run(async move { client.put(&path, payload).await.map(drop) }).await;
        Ok(outcome.inspect(|()| self.is_plain.set(is_plain)))
    }
}

/// Dropping the result cancels the request.
fn run<T: Send + 'static>(request: impl Future<Output = T> + Send + 'static) -> impl Future<Output = T> {
    let (work, reply) = request.remote_handle();
    THREADS.spawn(work);
    reply
}

/// Whether the server has found fault with the form of a request. Servers differ in the codes that they give for that.
fn is_malformed(error: &object_store::Error) -> bool {
    let text = error.to_string();
    ["400 Bad Request", "501 Not Implemented"].iter().any(|status| text.contains(status))
}

#[async_trait(?Send)]
impl Objects for S3Objects {
    fn location(&self) -> String {
        self.location.clone()
    }

    async fn put(&self, name: &str, pieces: Vec<Bytes>) -> Result<(), ObjectError> {
        let is_plain = self.is_plain.get();
        let Err(error) = self.upload(name, &pieces, is_plain).await? else { return Ok(()) };
        if !is_malformed(&error) {
            return Err(explain(&error));
        }
        self.upload(name, &pieces, !is_plain).await?.map_err(|error| explain(&error))
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, ObjectError> {
        let path = Path::from(name);
        self.send(async move |client| match client.get_range(&path, range).await {
            Ok(bytes) => Ok(Some(bytes)),
            Err(error) => match code_of(&error).as_deref() {
                Some("NoSuchKey") => Ok(None),
                Some("InvalidRange") => Ok(Some(Bytes::new())),
                _ => Err(error),
            },
        })
        .await
    }

    async fn list_sized(
        &self,
        folder: &str,
        after: Option<&str>,
        most: usize,
    ) -> Result<Vec<(String, u64)>, ObjectError> {
        let (folder, after) = (Path::from(folder), after.and_then(|after| Path::parse(after).ok()));
        self.send(async move |client| {
            let objects = match after {
                Some(after) => client.list_with_offset(Some(&folder), &after),
                None => client.list(Some(&folder)),
            };
            objects.take(most).map_ok(|object| (object.location.into(), object.size)).try_collect().await
        })
        .await
    }

    async fn delete(&self, names: &[String]) -> Result<(), ObjectError> {
        let paths: Vec<_> = names.iter().map(|name| Ok(Path::from(name.as_str()))).collect();
        self.send(async move |client| {
            let deleted = client.delete_stream(stream::iter(paths).boxed());
            deleted.try_collect::<Vec<_>>().await.map(drop)
        })
        .await
    }
}

/// What `settings` say overrides what the environment has put into `defaults`.
fn client(defaults: AmazonS3Builder, settings: &S3) -> Client {
    let mut builder = defaults
        .with_bucket_name(&settings.bucket)
        .with_http_connector(answers::Checking)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), format!("{}s", LONGEST_REQUEST.as_secs()));
    if !is_made_of(&settings.bucket, "-._") {
        return Err(ObjectError("`bucket` in `[s3]` must be only the bucket's name".to_owned()));
    }
    if let Some(endpoint) = &settings.endpoint {
        let address = endpoint.strip_prefix("https://").or(endpoint.strip_prefix("http://"));
        if !address.is_some_and(|address| is_made_of(address, "-._:/[]")) {
            return Err(ObjectError("`endpoint` in `[s3]` must be like https://HOST or http://HOST:PORT".to_owned()));
        }
        // `with_endpoint` would give way to `AWS_ENDPOINT_URL_S3`.
        builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
        builder = builder.with_allow_http(endpoint.starts_with("http://"));
    }
    if let Some(region) = &settings.region {
        builder = builder.with_region(region);
    }
    if let Some(path) = &settings.credentials_file {
        builder = builder.with_credentials(Arc::new(CredentialsFile(path.clone())));
    }
    let prefix = Path::parse(&settings.prefix).map_err(|_| {
        ObjectError(
            "`prefix` in `[s3]` must have no control character, and no part that is empty, `.` or `..`".to_owned(),
        )
    })?;
    let bucket = builder.build().map_err(|error| explain(&error))?;
    Ok(Arc::new(PrefixStore::new(bucket, prefix)))
}

fn is_made_of(text: &str, marks: &str) -> bool {
    !text.is_empty() && text.chars().all(|it| it.is_ascii_alphanumeric() || marks.contains(it))
}

/// A server's refusal may quote the request, with its key and its token, so only its code is passed on.
fn explain(error: &object_store::Error) -> ObjectError {
    let Some(code) = code_of(error) else {
        let causes = std::iter::successors(Some(error as &dyn Error), |&error| error.source());
        let cause = causes.last().expect("an error is its own first cause").to_string();
        return ObjectError(without_body(&cause));
    };
    let advice = match code.as_str() {
        "NoSuchBucket" => ". Create the bucket, or correct `bucket` in `[s3]`",
        "InvalidAccessKeyId" | "SignatureDoesNotMatch" | "NotSignedUp" | "ExpiredToken" | "InvalidToken" => {
            ". The credentials are wrong: correct `credentials_file` in `[s3]`, or the environment's keys"
        }
        "AccessDenied" => ". The credentials must allow s3:GetObject, PutObject, DeleteObject and ListBucket",
        "AuthorizationHeaderMalformed" | "PermanentRedirect" => ". Correct `region` in `[s3]`",
        "RequestTimeTooSkewed" => ". Set this machine's clock",
        _ => "",
    };
    ObjectError(format!("the server says {code}{advice}"))
}

/// The library puts the body of a refusal behind its status. A proxy's need not be XML.
fn without_body(cause: &str) -> String {
    match cause.split_once("status code: ") {
        Some((_, status)) => format!("the server says {}", status.split(':').next().unwrap_or_default()),
        None => cause.split(['<', '\n']).next().unwrap_or_default().trim_end_matches([':', ' ']).to_owned(),
    }
}

/// The library gives S3's error code only as part of its text, and takes a missing bucket for a missing object.
fn code_of(error: &object_store::Error) -> Option<String> {
    let code = error.to_string().split_once("<Code>")?.1.split_once("</Code>")?.0.to_owned();
    is_made_of(&code, ".").then_some(code)
}
