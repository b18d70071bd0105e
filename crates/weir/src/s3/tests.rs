use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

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
        let error = refusal(AmazonS3Builder::new(), serve_once(status, body));
        assert!(!error.contains(TOKEN) && error.contains(expected), "{error}");
    }
}

#[test]
fn the_configured_endpoint_overrides_that_of_the_environment() {
    let defaults =
        AmazonS3Builder::new().with_config(AmazonS3ConfigKey::S3Endpoint, serve_once(403, "<Code>Other</Code>"));
    assert_eq!(refusal(defaults, serve_once(403, "<Code>Ours</Code>")), "the server says Ours");
}

fn refusal(defaults: AmazonS3Builder, endpoint: String) -> String {
    let defaults = defaults.with_access_key_id("key").with_secret_access_key("secret").with_token(TOKEN);
    let (bucket, prefix) = ("bucket".to_owned(), String::new());
    let settings = S3 { bucket, prefix, endpoint: Some(endpoint), region: None, credentials_file: None };
    let objects = S3Objects { location: String::new(), client: client(defaults, &settings) };
    block_on(objects.get("object", 0..1)).unwrap_err().0
}

/// The URL of a server that answers with `body`, in which it puts the request for `REQUEST`.
fn serve_once(status: u16, body: &'static str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        let (mut stream, _) = listener.accept().unwrap();
        let lines = BufReader::new(&stream).lines().map(Result::unwrap);
        let request: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
        let body = body.replace("REQUEST", &request.join(" "));
        write!(stream, "HTTP/1.1 {status} No\r\ncontent-length: {}\r\n\r\n{body}", body.len()).unwrap();
    });
    url
}
