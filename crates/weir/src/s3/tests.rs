use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::thread::JoinHandle;

use futures::executor::block_on;

use super::*;

const TOKEN: &str = "a-session-token";

#[test]
fn a_refusal_that_quotes_the_request_is_not_passed_on() {
    for (status, body, expected) in [
        (403, "<Error><Code>AccessDenied</Code><Request>REQUEST</Request></Error>", "AccessDenied"),
        (403, r#"{"message": "the signature of REQUEST is wrong"}"#, "403 Forbidden"),
        (502, "cannot forward REQUEST", "502 Bad Gateway"),
        (400, "<Code>REQUEST</Code>", "400 Bad Request"),
    ] {
        let error = refusal(AmazonS3Builder::new(), serve_once(status, body).0);
        assert!(!error.contains(TOKEN) && error.contains(expected), "{error}");
    }
}

#[test]
fn the_configured_endpoint_overrides_that_of_the_environment() {
    let defaults =
        AmazonS3Builder::new().with_config(AmazonS3ConfigKey::S3Endpoint, serve_once(403, "<Code>Other</Code>").0);
    assert_eq!(refusal(defaults, serve_once(403, "<Code>Ours</Code>").0), "the server says Ours");
}

#[test]
fn only_a_whole_listing_is_a_listing() {
    const ENTRY: &str =
        "<Contents><Key>f/a</Key><Size>1</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>";
    let list = |body: &str| {
        let (endpoint, _) = serve_once(200, &body.replace("ENTRY", ENTRY));
        block_on(objects(keys(), endpoint, "").list("f", None, 10)).map_err(|error| error.0)
    };
    let whole = "<?xml version=\"1.0\"?>\n<ListBucketResult xmlns=\"x\"><IsTruncated>false</IsTruncated>ENTRY</ListBucketResult>";
    assert_eq!(list(whole).unwrap(), ["f/a"]);
    assert_eq!(list("<ListBucketResult/>"), Ok(Vec::new()));
    assert_eq!(list("<Error><Code>InternalError</Code></Error>"), Err("the server says InternalError".to_owned()));
    for body in [
        "",
        "  \n",
        "<html><body>Please log in</body></html>",
        "<ListAllMyBucketsResult><Buckets/></ListAllMyBucketsResult>",
        "<ListBucketResult>ENTRY",
        "<ListBucketResult>ENTRY<Error><Code>InternalError</Code></Error></ListBucketResult>",
        "<ListBucketResult></ListBucketResult><Error><Code>InternalError</Code></Error>",
        "<ListBucketResult><IsTruncated>true</IsTruncated>ENTRY</ListBucketResult>",
        "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken/></ListBucketResult>",
    ] {
        assert!(list(body).is_err(), "{body}");
    }
}

#[test]
fn an_upload_or_a_deletion_that_fails_under_the_status_200_has_failed() {
    let failing = || objects(keys(), serve_once(200, "<Error><Code>SlowDown</Code></Error>").0, "");
    assert_eq!(block_on(failing().put("f/a", vec!["a".into()])).unwrap_err().0, "the server says SlowDown");
    assert_eq!(block_on(failing().delete(&["f/a".to_owned()])).unwrap_err().0, "the server says SlowDown");
}

#[test]
fn an_upload_has_the_checksum_that_a_locked_bucket_demands() {
    let (endpoint, request) = serve_once(200, "");
    block_on(objects(keys(), endpoint, "").put("f/a", vec!["a".into(), "bc".into()])).unwrap();
    let request = request.join().unwrap();
    assert!(request.contains("x-amz-checksum-sha256: ungWv48Bz+pBQUDeXa4iI7ADYaOWF3qctBD/YfIAFa0="), "{request}");
}

#[test]
fn uploads_go_on_in_the_form_that_the_server_takes() {
    let (refused, taken) = ((400, "<Error><Code>InvalidArgument</Code></Error>"), (200, ""));
    // The server first refuses the header, and later demands it.
    let (endpoint, requests) = serve(&[refused, taken, taken, refused, taken, taken, (403, "")]);
    let objects = objects(keys(), endpoint, "");
    let outcomes = [(); 5].map(|()| block_on(objects.put("f/a", vec!["a".into()])).is_ok());
    assert_eq!(outcomes, [true, true, true, true, false]);
    let have_header = requests.join().unwrap().into_iter().map(|request| request.contains("x-amz-checksum-sha256:"));
    assert_eq!(Vec::from_iter(have_header), [true, false, false, false, true, true, true]);
}

#[test]
fn a_prefix_is_used_as_it_is_given() {
    for (prefix, in_url) in [("z\u{e4}hler/~billing/", "z%C3%A4hler/~billing"), ("/a b/100%", "a%20b/100%25")] {
        let (endpoint, request) = serve_once(200, "");
        block_on(objects(keys(), endpoint, prefix).put("f/a", vec!["a".into()])).unwrap();
        let request = request.join().unwrap();
        assert!(request.starts_with(&format!("PUT /bucket/{in_url}/f/a ")), "{request}");
    }
    for prefix in ["a//b", "a/../b", "a\nb"] {
        let refusal = objects(keys(), "http://127.0.0.1:1".to_owned(), prefix).client.unwrap_err().0;
        assert!(refusal.contains("`prefix`"), "{refusal}");
    }
}

#[test]
fn a_credentials_file_gives_the_keys_of_its_default_profile_and_no_others() {
    use object_store::CredentialProvider;
    const OURS: &str = "aws_access_key_id = ours\naws_secret_access_key = s=e;c#:t\n";
    const OTHERS: &str = "aws_access_key_id = other\naws_secret_access_key = other\naws_session_token = other\n";
    let read = |text: &str| {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text.replace("OURS", OURS).replace("OTHERS", OTHERS)).unwrap();
        let keys = block_on(CredentialsFile(file.path().into()).get_credential()).map_err(|it| it.to_string())?;
        Ok::<_, String>(format!("{} {} {:?}", keys.key_id, keys.secret_key, keys.token))
    };
    for text in [
        "OURS",
        "OURS[other]\nOTHERS",
        "\u{feff}[other]\nOTHERS[default]\nOURS",
        "[default] ; ours\nOURS[other] # theirs\nOTHERS",
        "[Default]\nOTHERS[default]\nOURS[profile default]\nOTHERS",
        "[default]\r\nAWS_ACCESS_KEY_ID: ours\r\nAws_Secret_Access_Key=s=e;c#:t\r\n",
        "[default]\ns3 =\n  aws_access_key_id = other\n# aws_session_token = other\nOURS",
        "[default]\nOURSaws_session_token =\n",
        "[other]\nOTHERSOTHERS[default]\nOURS",
    ] {
        assert_eq!(read(text).as_deref(), Ok("ours s=e;c#:t None"), "{text}");
    }
    assert!(read("[default]\nOURSaws_security_token = old\n").unwrap().ends_with("Some(\"old\")"));
    for (text, cause) in [
        ("\u{feff}[other]\nOTHERS", "`[default]`"),
        ("OTHERS[default]\nOURS", "before its first heading"),
        ("[default]\nOURSrole_arn = other\nsource_profile = default\n", "`role_arn`"),
        ("[default]\naws_access_key_id = ours\n  aws_secret_access_key = other\n", "indented"),
        ("[default\nOURS", "line 1"),
        ("[default]\nOURS[ default ]\nOTHERS", "twice"),
        ("[default]\nOURS#[other]\nOTHERS", "line 5 sets a key twice"),
        ("[default]\nOURSother]\nOTHERS", "line 5 sets a key twice"),
        ("OURSOTHERS", "line 3 sets a key twice"),
        ("OURSAWS_ACCESS_KEY_ID: other", "line 3 sets a key twice"),
    ] {
        let refusal = read(text).unwrap_err();
        assert!(refusal.contains(cause) && !refusal.contains("s=e") && !refusal.contains("= other"), "{refusal}");
    }
}

fn refusal(defaults: AmazonS3Builder, endpoint: String) -> String {
    let defaults = defaults.with_access_key_id("key").with_secret_access_key("secret").with_token(TOKEN);
    block_on(objects(defaults, endpoint, "").get("object", 0..1)).unwrap_err().0
}

fn keys() -> AmazonS3Builder {
    AmazonS3Builder::new().with_access_key_id("key").with_secret_access_key("secret")
}

fn objects(defaults: AmazonS3Builder, endpoint: String, prefix: &str) -> S3Objects {
    let (bucket, prefix) = ("bucket".to_owned(), prefix.to_owned());
    let settings = S3 { bucket, prefix, endpoint: Some(endpoint), region: None, credentials_file: None };
    S3Objects::with_defaults(defaults, settings)
}

/// The URL of a server that answers with `body`, in which it puts the request for `REQUEST`, and that request.
fn serve_once(status: u16, body: &str) -> (String, JoinHandle<String>) {
    let (url, requests) = serve(&[(status, body)]);
    (url, std::thread::spawn(move || requests.join().unwrap().remove(0)))
}

/// The same for several answers in turn.
fn serve(answers: &[(u16, &str)]) -> (String, JoinHandle<Vec<String>>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let answers = Vec::from_iter(answers.iter().map(|&(status, body)| (status, body.to_owned())));
    let answer = move |(status, body): (u16, String)| {
        let mut stream = BufReader::new(listener.accept().unwrap().0);
        let head = Vec::from_iter(stream.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty()));
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: "));
        stream.read_exact(&mut vec![0; length.map_or(0, |it| it.parse().unwrap())]).unwrap();
        let body = body.replace("REQUEST", &head.join(" "));
        let headers = format!("etag: \"1\"\r\nconnection: close\r\ncontent-length: {}", body.len());
        write!(stream.get_mut(), "HTTP/1.1 {status} No\r\n{headers}\r\n\r\n{body}").unwrap();
        head.join(" ")
    };
    (url, std::thread::spawn(move || answers.into_iter().map(answer).collect()))
}
