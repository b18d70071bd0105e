//! Links `weir` at a fixed address.
//!
//! A position-independent program rewrites all of its own pointers when it starts. Most of ours are the SQL engine's,
//! and every process of a cluster would keep a private copy of them. See `journal/memory.md`.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    let target = |property| std::env::var(format!("CARGO_CFG_TARGET_{property}")).unwrap_or_default();
    if target("OS") == "linux" && target("ENV") == "gnu" && !target("FEATURE").contains("crt-static") {
        println!("cargo::rustc-link-arg-bins=-no-pie");
    }
}
