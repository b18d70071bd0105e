use weir_simulator::Simulation;

/// Numbers that parsers trip over, as big-endian integers and as the variable-length ones of Kafka and postcard.
const EXTREMES: &[&[u8]] = &[
    &[0],
    &[0x7f],
    &[0xff],
    &[0xff, 0xff],
    &[0, 0, 0, 0],
    &[0x7f, 0xff, 0xff, 0xff],
    &[0x80, 0, 0, 0],
    &[0xff, 0xff, 0xff, 0xff],
    &[0xff, 0xff, 0xff, 0xff, 0x0f],
    &[0x7f, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff],
    &[0xfe, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01],
];

/// Makes one random change to `bytes`: a flipped bit, an extreme number, a cut, or a stretch that is zeroed or misplaced.
pub fn mangle(simulation: &Simulation, bytes: &mut Vec<u8>) {
    let Some(last) = bytes.len().checked_sub(1) else { return };
    let up_to = |most: usize| simulation.number(0..=most as u64) as usize;
    // Most structure lies near the start.
    let start = up_to(simulation.pick(&[last, last.min(100)]));
    let end = start + 1 + up_to(simulation.pick(&[last - start, (last - start).min(8)]));
    let extreme = simulation.pick(EXTREMES).iter().copied();
    match up_to(7) {
        0 => bytes[start] ^= 1 << up_to(7),
        1 => bytes[start] = up_to(40) as u8,
        2 => bytes[start..].iter_mut().zip(extreme).for_each(|(byte, new)| *byte = new),
        3 | 4 => drop(bytes.splice(start..=start, extreme)),
        5 => bytes.truncate(start),
        6 => bytes[start..end].fill(0),
        _ => bytes.copy_within(start..end, up_to(last + 1 - (end - start))),
    }
}
