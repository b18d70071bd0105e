//! The page for people. Its files are part of the binary, and need no step of building.

use axum::http::header::CONTENT_TYPE;

use crate::Routes;

macro_rules! files {
    ($($name:literal),* $(,)?) => {
        &[$((concat!("/page/", $name), include_str!(concat!("../../page/", $name)))),*]
    };
}

/// Each file's path and content.
const FILES: &[(&str, &str)] = files![
    "api.js",
    "base.css",
    "checkpoints.js",
    "dom.js",
    "figures.css",
    "format.js",
    "graph.js",
    "health.js",
    "icon.svg",
    "lag.js",
    "layout.js",
    "log.js",
    "main.js",
    "sql.js",
    "tables.js",
];

pub(super) fn routes(routes: Routes) -> Routes {
    let front = ("/", include_str!("../../page/index.html"));
    FILES.iter().copied().chain([front]).fold(routes, |routes, (path, content)| {
        routes.page(path, async move || ([(CONTENT_TYPE, content_type(path))], content))
    })
}

fn content_type(path: &str) -> &'static str {
    match path.rsplit_once('.').map(|(_, ending)| ending) {
        Some("css") => "text/css; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/html; charset=utf-8",
    }
}
