/* Gathers the code that runs at nearly every wake-up on a few huge pages. See `src/hot_code.rs`. */
SECTIONS {
    .weir.hot : ALIGN(0x200000) {
        weir_hot_start = .;
        *libmimalloc_sys*:*(.text .text.*)
        *libstd-*:*(.text.*)
        *libcore-*:*(.text.*)
        *libbytes-*:*(.text.*)
        *libmio-*:*(.text.*)
        *libtokio-*:*(.text.*)
        *libraft-*:*(.text.*)
        *libweir_consensus-*:*(.text.*)
        *libweir_health-*:*(.text.*)
        *libweir_meta-*:*(.text.*)
        *libweir_runtime-*:*(.text.*)
        *(.text.*tokio* .text.*weir_runtime* .text.*weir_meta* .text.*LocalKey* .text.*poll_fn* .text.*abortable*)
        *(.text.*___rust_*)
        . = ALIGN(0x200000);
        weir_hot_end = .;
    }
} INSERT AFTER .bss;
