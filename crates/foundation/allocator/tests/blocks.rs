//! Blocks keep their contents and their alignment, whichever allocator they move to.

#[global_allocator]
static ALLOCATOR: weir_allocator::Allocator = weir_allocator::Allocator;

/// Either side of each border between allocators, and of a huge page.
const SIZES: [usize; 8] = [1, (8 << 10) - 1, 8 << 10, (8 << 20) - 1, 8 << 20, (8 << 20) + 1, 10 << 20, 21 << 20];

#[test]
fn contents_survive_every_change_of_size() {
    let pattern: Vec<u8> = (0..21 << 20).map(|place| (place % 251) as u8).collect();
    for (from, to) in SIZES.into_iter().flat_map(|from| SIZES.map(|to| (from, to))) {
        let mut block = pattern[..from].to_vec();
        block.truncate(to);
        block.shrink_to_fit();
        block.reserve_exact(to - block.len());
        block.extend_from_slice(&pattern[block.len()..to]);
        assert!(block == pattern[..to], "from {from} to {to} bytes");
    }
}

#[test]
fn zeroed_blocks_are_zero_after_others_were_freed() {
    for size in SIZES {
        drop(std::hint::black_box(vec![0xff_u8; size]));
        assert!(std::hint::black_box(vec![0_u8; size]).iter().all(|&byte| byte == 0), "{size} bytes");
    }
}

#[test]
fn an_alignment_above_a_page_is_kept() {
    #[derive(Clone)]
    #[repr(align(65536))]
    struct Aligned(u8);

    let mut blocks = Vec::new();
    for number in 0..200 {
        blocks.push(Aligned(number));
        assert!(blocks.as_ptr().is_aligned());
    }
    assert!(blocks.iter().map(|block| block.0).eq(0..200));
}

#[test]
fn too_large_a_block_is_refused_and_the_old_one_stays() {
    for size in SIZES {
        let mut block = vec![7_u8; size];
        assert!(block.try_reserve_exact(1 << 60).is_err());
        assert!(block.iter().all(|&byte| byte == 7));
    }
}
