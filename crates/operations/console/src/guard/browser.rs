//! Keeps a page from elsewhere from using the browser of somebody who can reach the console.
//!
//! Loopback is no defence against that, and neither is a login, which a browser repeats by itself.

use std::net::IpAddr;
use std::path::Path;

use axum::extract::Request;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode};
use tokio_rustls::rustls::client::verify_server_name;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::server::ParsedCertificate;

use crate::Failure;

const POLICY: &str =
    "default-src 'self'; img-src 'self' data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

const PROTECTIONS: [(&str, &str); 6] = [
    ("content-security-policy", POLICY),
    ("x-frame-options", "DENY"),
    ("x-content-type-options", "nosniff"),
    ("cross-origin-resource-policy", "same-origin"),
    ("cross-origin-opener-policy", "same-origin"),
    ("cache-control", "no-store"),
];

/// Anybody can point a name of theirs at this machine, and the browser then takes their page for one of ours. Nobody
/// can do that with an address, with `localhost`, with the machine's `own` name, or with one in its `certificate`. Tunnels change the port.
pub(super) fn check_host(headers: &HeaderMap, own: &str, certificate: Option<&Path>) -> Result<(), Failure> {
    let authority = header(headers, "host").and_then(|host| host.parse::<Authority>().ok());
    let name = authority.as_ref().map_or("", |authority| authority.host().trim_matches(['[', ']']));
    if name.parse::<IpAddr>().is_ok()
        || name.eq_ignore_ascii_case("localhost")
        || name.eq_ignore_ascii_case(own)
        || certificate.and_then(|file| find_name(file, name)).is_some()
    {
        return Ok(());
    }
    let advice = "this console answers only to an IP address, `localhost`, its `host` in cluster.toml, or a name in its certificate";
    Err(Failure::new(StatusCode::MISDIRECTED_REQUEST, advice))
}

/// The file is read each time, since a renewal may add names.
fn find_name(certificate: &Path, name: &str) -> Option<()> {
    let (name, certificate) = (ServerName::try_from(name).ok()?, CertificateDer::from_pem_file(certificate).ok()?);
    verify_server_name(&ParsedCertificate::try_from(&certificate).ok()?, &name).ok()
}

/// Another site may link to the front page, as an alert does, and do nothing else.
pub(super) fn check_origin(request: &Request) -> Result<(), Failure> {
    let header = |name| header(request.headers(), name);
    let is_read = matches!(*request.method(), Method::GET | Method::HEAD);
    let is_link = is_read && request.uri().path() == "/" && header("sec-fetch-dest") == Some("document");
    let is_own = |origin: &str| origin.split_once("://").is_some_and(|(_, rest)| Some(rest) == header("host"));
    let is_own_site = matches!(header("sec-fetch-site"), None | Some("same-origin" | "none"));
    if !(header("origin").is_none_or(is_own) && (is_own_site || is_link)) {
        return Err(Failure::new(StatusCode::FORBIDDEN, "pages from elsewhere may not use this console"));
    }
    // For browsers that send neither header: no form can send this type, and a script must first ask us if it may.
    let media_type = header("content-type").and_then(|value| value.split(';').next());
    if !is_read && !media_type.is_some_and(|it| it.trim().eq_ignore_ascii_case("application/json")) {
        return Err(Failure::new(
            StatusCode::UNSUPPORTED_MEDIA_TYPE,
            "send JSON, with `Content-Type: application/json`",
        ));
    }
    Ok(())
}

/// Tells the browser to load nothing from elsewhere, and to let no other page embed or frame the answer.
pub(super) fn protect(headers: &mut HeaderMap) {
    for (name, value) in PROTECTIONS {
        headers.insert(name, HeaderValue::from_static(value));
    }
}

/// One that is not text reads as empty, which no check accepts.
fn header<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name).map(|value| value.to_str().unwrap_or_default())
}
