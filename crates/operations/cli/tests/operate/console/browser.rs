//! A headless Chromium, driven over WebDriver.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use reqwest::Method;
use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::runtime::Runtime;

const PATIENCE: Duration = Duration::from_secs(120);

/// Dropping it ends the driver and the browser.
pub struct Browser {
    driver: Child,
    /// Where the driver listens, and then the session's place there.
    url: String,
    runtime: Runtime,
    folder: TempDir,
}

impl Browser {
    /// With the window of a small laptop.
    pub fn start() -> Browser {
        let folder = tempfile::tempdir().unwrap();
        let mut command = Command::new("chromedriver");
        command.arg("--port=0").env("TMPDIR", folder.path()).env("HOME", folder.path());
        let started = command.stdout(Stdio::piped()).process_group(0).spawn();
        let mut driver = started.expect("chromedriver is missing: run scripts/install-test-tools");
        let mut lines = BufReader::new(driver.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
        let port = lines.find_map(|line| Some(line.split_once("successfully on port ")?.1.replace('.', "")));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let mut browser =
            Browser { url: format!("http://127.0.0.1:{}/session", port.unwrap()), driver, runtime, folder };
        let arguments = [
            "--headless",
            // The sandbox refuses to run as root.
            "--no-sandbox",
            "--disable-gpu",
            "--disable-dev-shm-usage",
            "--window-size=1280,720",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            &format!("--user-data-dir={}", browser.folder.path().join("profile").display()),
        ];
        // The browser's own first page has complaints of its own.
        let blank_start = json!({ "session.restore_on_startup": 4, "session.startup_urls": ["about:blank"] });
        let wishes = json!({
            "acceptInsecureCerts": true,
            "goog:chromeOptions": { "args": arguments, "prefs": blank_start },
            "goog:loggingPrefs": { "browser": "ALL", "performance": "ALL" },
        });
        let session = browser.call("", json!({ "capabilities": { "alwaysMatch": wishes } }));
        browser.url += &format!("/{}", session["sessionId"].as_str().unwrap());
        browser
    }

    pub fn open(&self, url: &str) {
        self.call("/url", json!({ "url": url }));
    }

    /// The value of a JavaScript `expression`.
    pub fn evaluate(&self, expression: &str) -> Value {
        self.call("/execute/sync", json!({ "script": format!("return {expression}"), "args": [] }))
    }

    /// The text of all that `selector` matches, a line for each.
    pub fn text(&self, selector: &str) -> String {
        let all = format!("[...document.querySelectorAll({selector:?})]");
        self.evaluate(&format!("{all}.map((it) => it.textContent).join('\\n')")).as_str().unwrap().to_owned()
    }

    /// Waits until the text of `selector` is as `is_right` wants it.
    #[track_caller]
    pub fn wait_until(&self, selector: &str, is_right: impl Fn(&str) -> bool) -> String {
        let began = Instant::now();
        loop {
            let text = self.text(selector);
            if is_right(&text) {
                return text;
            }
            assert!(began.elapsed() < PATIENCE, "{selector} still says {text:?}, under {:?}", self.text("#health"));
            std::thread::sleep(Duration::from_millis(200));
        }
    }

    #[track_caller]
    pub fn wait_for(&self, selector: &str, words: &str) -> String {
        self.wait_until(selector, |text| text.contains(words))
    }

    pub fn replace_text(&self, selector: &str, text: &str) {
        let element = self.find(selector);
        self.call(&format!("{element}/clear"), json!({}));
        self.call(&format!("{element}/value"), json!({ "text": text }));
    }

    pub fn click(&self, selector: &str) {
        self.call(&format!("{}/click", self.find(selector)), json!({}));
    }

    /// Follows the link in `section` that says `text`. Rows move, so finding and clicking are one step.
    pub fn choose(&self, section: &str, text: &str) {
        let all = format!("[...document.querySelectorAll('{section} .action')]");
        self.evaluate(&format!("{all}.find((it) => it.textContent == '{text}').click()"));
    }

    /// What the browser has complained of since the last call: exceptions, refusals by the policy, failed requests.
    pub fn complaints(&self) -> Vec<String> {
        self.log("browser")
    }

    /// What pages have asked for over the network since the last call.
    pub fn requests(&self) -> Vec<String> {
        let events = self.log("performance").into_iter().map(|event| serde_json::from_str::<Value>(&event).unwrap());
        let requests = events.filter(|event| event["message"]["method"] == "Network.requestWillBeSent");
        requests.map(|event| event["message"]["params"]["request"]["url"].as_str().unwrap().to_owned()).collect()
    }

    fn log(&self, kind: &str) -> Vec<String> {
        let entries = self.call("/se/log", json!({ "type": kind }));
        entries.as_array().unwrap().iter().map(|entry| entry["message"].as_str().unwrap().to_owned()).collect()
    }

    fn find(&self, selector: &str) -> String {
        let found = self.call("/element", json!({ "using": "css selector", "value": selector }));
        format!("/element/{}", found.as_object().unwrap().values().next().unwrap().as_str().unwrap())
    }

    fn call(&self, path: &str, body: Value) -> Value {
        let client = reqwest::Client::builder().no_proxy().tls_built_in_root_certs(false).build().unwrap();
        let request = client.request(Method::POST, format!("{}{path}", self.url)).json(&body);
        let mut answer: Value = self.runtime.block_on(async { request.send().await?.json().await }).unwrap();
        assert!(answer["value"].get("error").is_none(), "{path}: {answer:#}");
        answer["value"].take()
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        _ = kill_process_group(Pid::from_child(&self.driver), Signal::KILL);
        _ = self.driver.wait();
    }
}
