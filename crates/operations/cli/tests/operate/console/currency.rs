//! The page of a secured cluster shows nothing old or unknown as if it were current.

use std::time::Duration;

use weir_cluster::{Layout, LocalCluster, Role, Settings};

use super::browser::Browser;
use crate::command::WEIR;

fn start(machines: u16) -> (LocalCluster, Browser) {
    let settings = Settings { interval: Duration::from_secs(4), partitions: 2, ..Settings::default() };
    let layout = Layout { machines, workers: 1, is_secure: true, settings, ..Layout::default() };
    let cluster = LocalCluster::temporary(WEIR, &layout).unwrap();
    let (browser, console) = (Browser::start(), cluster.config().machines[0].address(Role::Machine));
    browser.open(&format!("https://reader:{}@{console}/", crate::operate::password(&cluster, "reader")));
    (cluster, browser)
}

#[test]
fn a_section_goes_on_beneath_a_selection() {
    let (cluster, browser) = start(3);
    browser.wait_for("#machines tbody", "m3up");
    browser.evaluate("getSelection().selectAllChildren(document.querySelector('#machines th'))");
    cluster.kill("m3").unwrap();
    browser.wait_for("#figures", "2 of 3");
    browser.wait_for("#machines tbody", "m3down");
    assert_eq!(browser.evaluate("getSelection().toString().trim()"), "Machine");
}

#[test]
fn a_link_keeps_the_focus() {
    let (_cluster, browser) = start(1);
    browser.wait_for("#topics .action", "contracts");
    browser.evaluate("document.querySelector('#topics .action').focus()");
    browser.requests();
    // The second request follows the drawing of the first.
    let mut listings = 0;
    while listings < 2 {
        std::thread::sleep(Duration::from_millis(500));
        listings += browser.requests().iter().filter(|url| url.ends_with("/api/topics")).count();
    }
    // Unlike `:focus`, this does not depend on whether the page or the address bar has the keyboard.
    assert_eq!(browser.evaluate("document.activeElement.textContent"), "contracts");
}

#[test]
fn a_machine_that_hangs_is_doubted_before_it_is_given_up_and_its_query_ends() {
    let (cluster, browser) = start(1);
    browser.wait_for("h1", "All is well");
    browser.evaluate(
        "(window.said = [], new MutationObserver(() => said.push(document.querySelector('h1').textContent))
            .observe(document.getElementById('health'), { subtree: true, childList: true, characterData: true }))",
    );
    let machine = cluster.process("m1", Role::Machine).unwrap();
    machine.pause();
    browser.wait_for("h1", "does not answer");
    let said = browser.evaluate("said.findLast((it) => !it.includes('does not answer'))");
    assert!(said.as_str().is_some_and(|said| said.contains("no news since")), "{said}");
    assert!(super::run(&browser, "SELECT 1").contains("has not answered"));
    machine.resume();
    browser.wait_until("main.stale", str::is_empty);
}

#[test]
fn the_rates_of_a_job_without_workers_are_unknown() {
    let (cluster, browser) = start(1);
    browser.wait_for("#figures", "Reading0/s");
    cluster.process("m1", Role::Worker).unwrap().pause();
    let page = browser.wait_for("#figures, #workers, #graph", "The job is not running");
    assert!(page.contains("Reading–") && !page.contains("0/s") && !page.contains("0%"), "{page}");
}
