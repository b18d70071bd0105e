//! A model of five ways to keep values beyond memory: `rustc -O --edition 2024 main.rs && ./main FOLDER`.
//!
//! Two million keys take 64 bytes each in memory, and 16 in a file of 4 KB blocks by token. A store serves that file
//! over loopback. Each epoch changes some keys once, in random order, and sends what changed to three copies.
//! The figure is the whole process's CPU for each record. Nothing is merged or synced, which favours all but `Pages`.

use std::collections::{HashMap, VecDeque};
use std::fs::{File, OpenOptions};
use std::hash::{BuildHasherDefault, Hasher};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::{FileExt, OpenOptionsExt};

const KEYS: usize = 2_000_000;
const BLOCK: usize = 4096;
const BLOCKS: usize = 11_264;
const BLOCKS_IN_A_PAGE: usize = 64;
const ENTRY_BYTES: usize = 64;
const RECORD_BYTES: usize = 24;
const MISSES_IN_A_FETCH: usize = 1024;
const O_DIRECT: i32 = 0o40000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Design {
    /// The entry that has been in memory for longest leaves. A miss reads a block from the store.
    InTurn,
    /// The same keys always stay. A miss reads a block from the store.
    FixedSet,
    /// A miss reads and writes a block of a local file, through a page cache that is not counted as memory.
    LocalCached,
    /// The same, on the disk itself.
    LocalDisk,
    /// A miss waits for its page, which is read at the barrier, or when records have filled the memory.
    Pages,
}

#[derive(Default)]
struct Token(u64);

impl Hasher for Token {
    fn finish(&self) -> u64 {
        self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
    fn write(&mut self, _: &[u8]) {}
    fn write_u64(&mut self, token: u64) {
        self.0 = token;
    }
}

type Map = HashMap<u64, [u64; 6], BuildHasherDefault<Token>>;

fn mix(number: u64) -> u64 {
    let it = (number + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let it = (it ^ it >> 31).wrapping_mul(0xd6e8_feb8_6659_fd93);
    it ^ it >> 32
}

fn block_of(key: u64) -> usize {
    ((key as u128 * BLOCKS as u128) >> 64) as usize
}

fn entries(bytes: &[u8]) -> impl Iterator<Item = (u64, u64)> {
    let word = |bytes: &[u8]| u64::from_le_bytes(bytes.try_into().unwrap());
    bytes.chunks_exact(16).map(move |it| (word(&it[..8]), word(&it[8..]))).filter(|it| it.0 != 0)
}

fn find(block: &[u8], key: u64) -> u64 {
    entries(block).find(|it| it.0 == key).expect("every key is in its block").1
}

fn cpu_ns() -> u64 {
    unsafe extern "C" {
        fn clock_gettime(clock: i32, time: *mut [u64; 2]) -> i32;
    }
    let mut time = [0; 2];
    unsafe { clock_gettime(2, &mut time) };
    time[0] * 1_000_000_000 + time[1]
}

struct Store(TcpStream, Vec<u8>, usize);

impl Store {
    fn start(file: File) -> Store {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut socket, _) = listener.accept().unwrap();
        [&client, &socket].map(|it| it.set_nodelay(true).unwrap());
        std::thread::spawn(move || {
            let (mut head, mut request, mut reply) = ([0; 8], Vec::new(), Vec::new());
            let number = |bytes: &[u8]| u32::from_le_bytes(bytes.try_into().unwrap()) as usize;
            while socket.read_exact(&mut head).is_ok() {
                request.resize(number(&head[..4]), 0);
                socket.read_exact(&mut request).unwrap();
                let each = number(&head[4..]) * BLOCK;
                reply.resize(request.len() / 4 * each + 1, 0);
                for (first, part) in request.chunks(4).zip(reply.chunks_exact_mut(each.max(2))) {
                    file.read_exact_at(part, (number(first) * BLOCK) as u64).unwrap();
                }
                socket.write_all(&reply).unwrap();
            }
        });
        Store(client, Vec::new(), 0)
    }

    fn call(&mut self, request: &[u8], blocks_each: usize) -> &[u8] {
        let head = [request.len() as u32, blocks_each as u32].map(u32::to_le_bytes).concat();
        self.0.write_all(&[&head, request].concat()).unwrap();
        self.1.resize(request.len() / 4 * blocks_each * BLOCK + 1, 0);
        self.0.read_exact(&mut self.1).unwrap();
        self.2 += self.1.len();
        &self.1
    }

    fn read(&mut self, firsts: &[usize], blocks_each: usize) -> &[u8] {
        self.call(&Vec::from_iter(firsts.iter().flat_map(|&first| (first as u32).to_le_bytes())), blocks_each)
    }
}

#[repr(align(4096))]
struct Aligned([u8; BLOCK]);

fn run(folder: &str, design: Design, times_the_budget: f64, one_in: usize) -> (u64, usize) {
    let mut store = Store::start(File::open(format!("{folder}/blocks")).unwrap());
    let flags = if design == Design::LocalDisk { O_DIRECT } else { 0 };
    let local = OpenOptions::new().read(true).write(true).custom_flags(flags).open(format!("{folder}/local")).unwrap();
    let (budget, records) = ((KEYS * ENTRY_BYTES) as f64 / times_the_budget, KEYS / one_in);
    // Pages give way to the records that wait for the others.
    let waiting = if design == Design::Pages { (records * RECORD_BYTES) as f64 } else { 0.0 };
    let share = ((budget - waiting) / ((KEYS * ENTRY_BYTES) as f64 - waiting)).clamp(0.0, 1.0);
    let resident_blocks = (share * BLOCKS as f64) as usize / BLOCKS_IN_A_PAGE * BLOCKS_IN_A_PAGE;
    let is_resident = |(number, key): &(usize, u64)| match design {
        Design::InTurn => *number >= KEYS - (share * KEYS as f64) as usize,
        _ => block_of(*key) < resident_blocks,
    };
    let mut ages = VecDeque::from_iter((0..KEYS as u64).map(mix).enumerate().filter(is_resident).map(|it| it.1));
    let mut map = Map::from_iter(ages.iter().map(|&key| (key, [0; 6])));
    let (mut queues, mut page) = (vec![Vec::<[u64; 3]>::new(); BLOCKS / BLOCKS_IN_A_PAGE], Map::default());
    let (mut misses, mut changed, mut buffer, mut queued) = (Vec::new(), Vec::new(), Aligned([0; BLOCK]), 0);
    // The disk is slow, and its cost does not depend on how many records an epoch has.
    let (records, epochs) = if design == Design::LocalDisk { (2000, 1) } else { (records, one_in.min(5)) };
    let began = cpu_ns();
    for epoch in 0..epochs {
        for turn in 0..records {
            let (key, is_last) = (mix((epoch * records + turn) as u64), turn + 1 == records);
            if let Some(value) = map.get_mut(&key) {
                value[0] += 1;
                changed.push((key, value[0]));
            } else if design == Design::Pages {
                queues[block_of(key) / BLOCKS_IN_A_PAGE].push([key, 1, 0]);
                queued += 1;
            } else if matches!(design, Design::LocalCached | Design::LocalDisk) {
                local.read_exact_at(&mut buffer.0, (block_of(key) * BLOCK) as u64).unwrap();
                changed.push((key, find(&buffer.0, key) + 1));
                local.write_all_at(&buffer.0, (block_of(key) * BLOCK) as u64).unwrap();
            } else {
                misses.push(key);
            }
            if misses.len() == MISSES_IN_A_FETCH || is_last && !misses.is_empty() {
                misses.sort_unstable();
                let groups = || misses.chunk_by(|&left, &right| block_of(left) == block_of(right));
                let read = store.read(&Vec::from_iter(groups().map(|keys| block_of(keys[0]))), 1);
                for (block, &key) in read.chunks(BLOCK).zip(groups()).flat_map(|it| it.1.iter().map(move |key| (it.0, key))) {
                    changed.push((key, find(block, key) + 1));
                    if design == Design::InTurn {
                        map.remove(&ages.pop_front().unwrap());
                        map.insert(key, [1; 6]);
                        ages.push_back(key);
                    }
                }
                misses.clear();
            }
            while (queued * RECORD_BYTES) as f64 > budget || is_last && queued > 0 {
                let fullest = (0..queues.len()).max_by_key(|&page| queues[page].len()).unwrap();
                page.clear();
                page.extend(entries(store.read(&[fullest * BLOCKS_IN_A_PAGE], BLOCKS_IN_A_PAGE)).map(|it| (it.0, [it.1; 6])));
                queued -= queues[fullest].len();
                for [key, more, _] in queues[fullest].drain(..) {
                    let value = page.get_mut(&key).expect("every key is in its page");
                    value[0] += more;
                    changed.push((key, value[0]));
                }
            }
        }
        // A page writes values and their places. The others write a sorted run with its keys.
        if design != Design::Pages {
            changed.sort_unstable();
        }
        let mut bytes = Vec::with_capacity(16 * changed.len());
        for (key, value) in changed.drain(..) {
            bytes.extend_from_slice(&key.to_le_bytes()[..if design == Design::Pages { 1 } else { 8 }]);
            bytes.extend_from_slice(&value.to_le_bytes());
        }
        bytes.chunks(1 << 20).for_each(|part| (0..3).for_each(|_| _ = store.call(part, 0)));
    }
    ((cpu_ns() - began) / (records * epochs) as u64, store.2 / (records * epochs))
}

fn main() {
    let (folder, mut file, mut used) = (std::env::args().nth(1).unwrap(), vec![0; BLOCKS * BLOCK], vec![0; BLOCKS]);
    for key in (0..KEYS as u64).map(mix) {
        assert!(used[block_of(key)] < BLOCK);
        file[block_of(key) * BLOCK + used[block_of(key)]..][..8].copy_from_slice(&key.to_le_bytes());
        used[block_of(key)] += 16;
    }
    for name in ["blocks", "local"] {
        let mut out = File::create(format!("{folder}/{name}")).unwrap();
        out.write_all(&file).and(out.sync_all()).unwrap();
    }
    println!("all in memory: {} ns", run(&folder, Design::Pages, 1.0, 1).0);
    for (times, one_in) in [(1.2, 1), (10.0, 1), (10.0, 10), (10.0, 90), (10.0, 1000)] {
        print!("| {times} | 1 in {one_in} |");
        for design in [Design::InTurn, Design::FixedSet, Design::LocalCached, Design::LocalDisk, Design::Pages] {
            let (ns, bytes) = run(&folder, design, times, one_in);
            print!(" {ns} ns, {bytes} B |");
        }
        println!();
    }
}
