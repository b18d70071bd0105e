//! Fuzz targets for the first things that any of Weir's own ports reads.
//!
//! Instrument: `weir-runtime`.

use futures::executor::block_on;
use weir_fuzz::Target;
use weir_runtime::Realm;
use weir_runtime::real::frames_in;

#[test]
fn a_stranger_never_passes_the_handshake_whatever_length_it_announces() {
    let seeds = [[&b"WHS1"[..], &[7; 48], &[0x3f, 0xff, 0xff, 0xff]].concat(), vec![0x3f, 0xff, 0xff, 0xff]];
    Target::new("handshake").seeds(seeds).run(|input| {
        assert!(block_on(frames_in(input.to_vec(), 1 << 30, Some(Realm::new(1, 7)))).is_err());
    });
}

#[test]
fn frames_are_exactly_what_was_sent() {
    const LARGEST_FRAME: usize = 512 << 10;
    let framed = |frame: &[u8]| [&(frame.len() as u32).to_be_bytes()[..], frame].concat();
    let seeds = [[0, 1, 100], [8190, 3, 9000], [70_000, 0, 1]]
        .map(|lengths| lengths.map(|length| framed(&vec![7; length])).concat());
    Target::new("frames").seeds(seeds).run(|input| {
        let mut rest = input;
        for frame in block_on(frames_in(input.to_vec(), LARGEST_FRAME, None)).unwrap() {
            rest = rest.strip_prefix(&framed(&frame)[..]).unwrap();
        }
        if let Some((length, rest)) = rest.split_first_chunk() {
            assert!(u32::from_be_bytes(*length) as usize > rest.len().min(LARGEST_FRAME), "a whole frame is left");
        }
    });
}
