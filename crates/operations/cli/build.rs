//! Links `weir` at a fixed address, with its hottest code in one place.
//!
//! A position-independent program rewrites all of its own pointers when it starts. Most of ours are the SQL engine's,
//! and every process of a cluster would keep a private copy of them. See `journal/memory.md`.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-check-cfg=cfg(gathers_hot_code)");
    let target = |property| std::env::var(format!("CARGO_CFG_TARGET_{property}")).unwrap_or_default();
    if target("OS") == "linux" && target("ENV") == "gnu" && !target("FEATURE").contains("crt-static") {
        println!("cargo::rustc-link-arg-bins=-no-pie");
        // Some linkers that people choose, such as mold, read no script.
        let flags = std::env::var("CARGO_ENCODED_RUSTFLAGS").unwrap_or_default();
        if !flags.contains("link") && std::env::var_os("RUSTC_LINKER").is_none() {
            let folder = std::env::var("CARGO_MANIFEST_DIR").expect("Cargo sets it");
            println!("cargo::rerun-if-changed=hot-code.ld");
            println!("cargo::rustc-link-arg-bins=-T{folder}/hot-code.ld");
            println!("cargo::rustc-cfg=gathers_hot_code");
        }
    }
}
