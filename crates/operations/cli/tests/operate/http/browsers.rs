//! What a page from elsewhere can make a browser send to a cluster on loopback.

use reqwest::Method;
use weir_cluster::{Layout, LocalCluster, Role};

use super::{exchange, one_machine, request, send};
use crate::command::WEIR;

#[test]
fn a_page_from_elsewhere_can_use_no_route() {
    let cluster = LocalCluster::temporary(WEIR, &one_machine(false)).unwrap();
    let port = cluster.config().machines[0].ports.console;
    for route in weir_console::routes() {
        let status = |headers: &[(&str, &str)]| {
            let headers = headers.iter().map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()));
            send(request(&cluster, route.method.clone(), route.path).headers(headers.collect())).status
        };
        for origin in ["http://evil.example", "null", "http://127.0.0.1:1", "http://127.0.0.1.evil.example"] {
            assert_eq!(status(&[("origin", origin)]), 403, "{route:?} from {origin}");
        }
        for site in ["cross-site", "same-site"] {
            assert_eq!(status(&[("sec-fetch-site", site), ("sec-fetch-dest", "iframe")]), 403, "{route:?}");
        }
        let link = status(&[("sec-fetch-site", "cross-site"), ("sec-fetch-dest", "document")]);
        assert_eq!(link, if route.path == "/" { 200 } else { 403 }, "{route:?}");

        // The page's own name now leads here, so the browser takes it for the same origin.
        for name in ["evil.example", "localhost.evil.example", "127.0.0.1.evil.example"] {
            let (host, origin) = (format!("{name}:{port}"), format!("http://{name}:{port}"));
            assert_eq!(status(&[("host", &host), ("origin", &origin), ("sec-fetch-site", "same-origin")]), 421);
        }
        if route.method == Method::POST {
            // A handler that reads no body would not notice, so it must be the guard that refuses.
            let form = [(reqwest::header::CONTENT_TYPE, "text/plain".parse().unwrap())];
            let answer = send(request(&cluster, Method::POST, route.path).headers(form.into_iter().collect()));
            assert!(answer.status == 415 && answer.body.contains("send JSON"), "{route:?}: {}", answer.body);
        }
    }

    let through_tunnel = request(&cluster, Method::GET, "/").header("host", "localhost:9000");
    let page = send(through_tunnel.header("origin", "http://localhost:9000").header("sec-fetch-site", "same-origin"));
    let policy = page.headers["content-security-policy"].to_str().unwrap();
    assert!(page.status == 200 && policy.contains("default-src 'self'") && policy.contains("frame-ancestors 'none'"));
    assert!(!page.headers.contains_key("access-control-allow-origin"));
}

#[test]
fn no_get_changes_anything() {
    let is_change = |route: &weir_console::Route| route.access == weir_console::Access::Administer;
    assert!(weir_console::routes().into_iter().filter(is_change).all(|route| route.method == Method::POST));
}

/// A page chooses the body, but not the first bytes. Every port reads those as a length that is far too great.
#[test]
fn every_other_port_hangs_up_on_http_before_its_body() {
    let cluster = LocalCluster::temporary(WEIR, &Layout { workers: 1, ..one_machine(false) }).unwrap();
    let (machine, before) = (&cluster.config().machines[0], cluster.processes());
    for node in machine.nodes() {
        for method in ["POST", "GET", "HEAD", "OPTIONS"] {
            let head = format!("{method} / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2000000000\r\n\r\n");
            let answer = exchange(&machine.address(node), head.as_bytes());
            let is_error = node.role == Role::Ledger && answer.starts_with('E');
            assert!(answer.is_empty() || is_error, "{} answers {method} with {answer:?}", node.name());
        }
    }
    assert_eq!(cluster.processes(), before);
}
