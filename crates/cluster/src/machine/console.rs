//! The pages on a machine's console port.

use std::cell::RefCell;
use std::path::Path;

use tokio::net::TcpListener;
use weir_runtime::Host;

use super::gauge::Gauge;
use crate::http::{self, Page};
use crate::process::ProcessTable;
use crate::{Config, Machine, Status};

/// Lists this machine's processes, for the status reports of others.
pub(crate) const PROCESSES_PATH: &str = "/processes.json";
/// Tells what they have used.
pub(crate) const USAGE_PATH: &str = "/usage.json";

pub(super) async fn serve(host: &Host, listener: TcpListener, config: &Config, machine: &Machine, dir: &Path) {
    let processes = || ProcessTable::read().family(std::process::id(), machine, dir);
    let gauge = RefCell::new(Gauge::new());
    http::serve(listener, async |path| match path {
        "/" => Some(html(&Status::gather(host, config, processes()).await)),
        "/status.json" => Some(json(&Status::gather(host, config, processes()).await)),
        PROCESSES_PATH => Some(json(&processes())),
        USAGE_PATH => Some(json(&gauge.borrow_mut().read(&processes(), dir))),
        _ => None,
    })
    .await;
}

fn html(status: &Status) -> Page {
    let report = status.to_string().replace('&', "&amp;").replace('<', "&lt;");
    let head = r#"<!doctype html><meta charset="utf-8"><meta http-equiv="refresh" content="5"><title>Weir</title>"#;
    Page { content_type: "text/html", body: format!("{head}<h1>Weir</h1><pre>{report}</pre>\n") }
}

fn json(value: &impl serde::Serialize) -> Page {
    Page { content_type: "application/json", body: serde_json::to_string(value).unwrap_or_default() }
}
