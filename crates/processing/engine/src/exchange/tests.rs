//! Whole jobs' exchanges joined by hand, under schedules drawn from a seed.

use std::collections::VecDeque;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const STAGE: Stage = Stage(1);
const RECORD_BYTES: usize = 16;
/// That of a job of up to 133 workers.
const USUAL_BOUND: QueueBound = QueueBound::Time(Duration::from_millis(400));

struct Job {
    now: Moment,
    exchanges: Vec<Exchange>,
    wires: BTreeMap<(WorkerIndex, WorkerIndex), VecDeque<Shipment>>,
    messages: usize,
}

impl Job {
    fn new(workers: usize, most_direct: Option<usize>, bound: QueueBound) -> Job {
        let routes = Routes::new(workers, most_direct);
        let exchanges = (0..workers).map(|index| Exchange::new(WorkerIndex(index), routes, STAGE, bound)).collect();
        Job { now: Moment::default(), exchanges, wires: BTreeMap::new(), messages: 0 }
    }

    /// Sends a record that names its sender, its epoch and its number.
    fn send(&mut self, from: usize, to: usize, epoch: Epoch, number: u64) {
        let records = [(from as u32).to_be_bytes(), (epoch.0 as u32).to_be_bytes()].concat();
        let records = [&records[..], &number.to_be_bytes()].concat();
        self.exchanges[from].send(STAGE, Parcel::new(EdgeId(0), WorkerIndex(to), records, 0));
    }

    /// Sends worker 0 all that there is room for, and says how many records that was.
    fn fill(&mut self, from: usize, epoch: Epoch) -> usize {
        let mut sent = 0;
        while self.exchanges[from].has_room_after(Stage(0)) {
            self.send(from, 0, epoch, 0);
            sent += 1;
        }
        sent
    }

    fn take(&mut self, worker: usize) -> Option<(usize, Epoch, u64)> {
        use bytes::Buf;
        let delivery = self.exchanges[worker].next_delivery(STAGE)?;
        self.exchanges[worker].drained(self.now, &delivery, Portion { bytes: RECORD_BYTES, records: 0 });
        let mut record = delivery.records;
        Some((record.get_u32() as usize, Epoch(record.get_u32().into()), record.get_u64()))
    }

    /// Moves messages, but only on the wires that `is_open` allows.
    fn carry(&mut self, mut is_open: impl FnMut() -> bool) {
        for exchange in &mut self.exchanges {
            exchange.relay(self.now);
            while let Some((peer, shipment)) = exchange.poll_shipment() {
                self.messages += 1;
                self.wires.entry((exchange.here, peer)).or_default().push_back(shipment);
            }
        }
        for (&(from, to), wire) in &mut self.wires {
            while let Some(shipment) = wire.pop_front_if(|_| is_open()) {
                self.exchanges[to.0].handle_shipment(self.now, from, shipment).unwrap();
            }
        }
    }
}

#[test]
fn every_record_arrives_once_in_order_and_in_its_own_epoch() {
    for seed in 0..200 {
        let mut random = StdRng::seed_from_u64(seed);
        let workers = random.random_range(2..14);
        let bound = if random.random() { QueueBound::Bytes(random.random_range(1..99)) } else { USUAL_BOUND };
        let mut job = Job::new(workers, Some(random.random_range(1..9)), bound);
        let (mut epochs, mut is_closing) = (vec![Epoch(1); workers], vec![false; workers]);
        let (mut sent, mut taken) = (vec![vec![0; workers]; workers], vec![vec![0; workers]; workers]);
        for step in 0.. {
            assert!(step < 1_000_000, "seed {seed} is stuck");
            if epochs.iter().all(|&epoch| epoch == Epoch(4)) {
                break;
            }
            let (here, there) = (random.random_range(0..workers), random.random_range(0..workers));
            let is_open = !is_closing[here] && epochs[here] < Epoch(4);
            if is_open && random.random_ratio(1, 60) {
                job.exchanges[here].send_barrier(STAGE, epochs[here], Reading::default());
                is_closing[here] = true;
            } else if is_open && here != there && job.exchanges[here].has_room_after(Stage(0)) {
                job.send(here, there, epochs[here], sent[here][there]);
                sent[here][there] += 1;
            }
            if let Some((from, epoch, number)) = job.take(here) {
                assert_eq!((epoch, number), (epochs[here], taken[from][here]), "seed {seed}");
                taken[from][here] += 1;
            }
            if is_closing[here] && job.exchanges[here].is_aligned(STAGE, epochs[here]) {
                job.exchanges[here].lift_barriers(job.now, epochs[here]);
                (epochs[here], is_closing[here]) = (epochs[here].next(), false);
            }
            if step % 4 == 0 {
                job.carry(|| random.random_ratio(1, 3));
            }
        }
        assert_eq!(sent, taken, "seed {seed}");
    }
}

/// How long a barrier takes to reach a receiver that has 64 inputs and gets through 3,000 records a second.
fn barrier_delay_behind_a_slow_receiver(bound: QueueBound) -> Duration {
    let mut job = Job::new(65, Some(65), bound);
    let work = |job: &mut Job| {
        job.now += Duration::from_millis(100);
        job.carry(|| true);
        (0..300).for_each(|_| _ = job.take(0));
    };
    for _ in 0..100 {
        (1..65).for_each(|sender| _ = job.fill(sender, Epoch(1)));
        work(&mut job);
    }
    let injected = job.now;
    job.exchanges.iter_mut().for_each(|exchange| exchange.send_barrier(STAGE, Epoch(1), Reading::default()));
    while !job.exchanges[0].is_aligned(STAGE, Epoch(1)) {
        work(&mut job);
    }
    job.now - injected
}

#[test]
fn queues_bounded_in_time_keep_a_barrier_quick_where_fixed_ones_do_not() {
    assert!(barrier_delay_behind_a_slow_receiver(QueueBound::Bytes(64 << 10)) > Duration::from_secs(60));
    assert!(barrier_delay_behind_a_slow_receiver(USUAL_BOUND) < Duration::from_secs(2));
}

#[test]
fn records_that_pack_into_next_to_nothing_still_fill_a_window() {
    let mut job = Job::new(2, None, USUAL_BOUND);
    job.exchanges[0].send(STAGE, Parcel::new(EdgeId(0), WorkerIndex(1), vec![0; 10], 512));
    assert!(!job.exchanges[0].has_room_after(Stage(0)));
}

#[test]
fn barriers_do_not_grow_with_the_square_of_the_workers() {
    let mut job = Job::new(1000, None, USUAL_BOUND);
    job.carry(|| true);
    job.messages = 0;
    job.exchanges.iter_mut().for_each(|exchange| exchange.send_barrier(STAGE, Epoch(1), Reading::default()));
    (0..3).for_each(|_| job.carry(|| true));
    assert!(job.exchanges.iter().all(|exchange| exchange.is_aligned(STAGE, Epoch(1))));
    assert!(job.messages < 64_000, "{} messages", job.messages);
}

#[test]
fn a_barrier_exposes_a_lost_parcel() {
    let mut job = Job::new(2, None, QueueBound::Bytes(2 * RECORD_BYTES as u64));
    job.send(0, 1, Epoch(1), 0);
    let _lost = job.exchanges[0].poll_shipment();
    job.exchanges[0].send_barrier(STAGE, Epoch(1), Reading::default());
    let (_, barrier) = job.exchanges[0].poll_shipment().unwrap();
    assert!(job.exchanges[1].handle_shipment(job.now, WorkerIndex(0), barrier).is_err());
}

#[test]
fn a_barrier_exposes_a_repeated_parcel() {
    let mut job = Job::new(2, None, QueueBound::Bytes(2 * RECORD_BYTES as u64));
    job.send(0, 1, Epoch(1), 0);
    let (_, parcel) = job.exchanges[0].poll_shipment().unwrap();
    job.exchanges[0].send_barrier(STAGE, Epoch(1), Reading::default());
    let (_, barrier) = job.exchanges[0].poll_shipment().unwrap();
    let mut shipments = [parcel.clone(), parcel, barrier].into_iter();
    assert!(shipments.try_for_each(|it| job.exchanges[1].handle_shipment(job.now, WorkerIndex(0), it)).is_err());
}

#[test]
fn records_that_share_a_message_with_a_barrier_wait_behind_it() {
    let mut job = Job::new(2, None, USUAL_BOUND);
    job.send(0, 1, Epoch(1), 0);
    job.exchanges[0].send_barrier(STAGE, Epoch(1), Reading::default());
    job.send(0, 1, Epoch(2), 1);
    let (_, shipment) = job.exchanges[0].poll_shipment().unwrap();
    assert_eq!(shipment.items.len(), 3);
    job.exchanges[1].handle_shipment(job.now, WorkerIndex(0), shipment).unwrap();
    assert_eq!([job.take(1), job.take(1)], [Some((0, Epoch(1), 0)), None]);

    job.exchanges[1].send_barrier(STAGE, Epoch(1), Reading::default());
    job.carry(|| true);
    job.exchanges[1].lift_barriers(job.now, Epoch(1));
    assert_eq!(job.take(1), Some((0, Epoch(2), 1)));
}

#[test]
fn the_last_of_64_senders_still_gets_credit_and_the_others_cannot_fill_memory_meanwhile() {
    for bound in [QueueBound::Bytes(1), USUAL_BOUND] {
        let mut job = Job::new(65, Some(65), bound);
        (0..64).for_each(|worker| job.exchanges[worker].send_barrier(STAGE, Epoch(1), Reading::default()));
        (0..1000).for_each(|number| job.send(64, 0, Epoch(1), number));
        job.exchanges[64].send_barrier(STAGE, Epoch(1), Reading::default());
        let mut run_ahead = 0;
        for number in 0..1000 {
            run_ahead += (1..64).map(|sender| job.fill(sender, Epoch(2))).sum::<usize>();
            (0..2).for_each(|_| job.carry(|| true));
            assert!(!job.exchanges[0].is_aligned(STAGE, Epoch(1)));
            assert_eq!(job.take(0), Some((64, Epoch(1), number)));
        }
        job.exchanges[0].relay(job.now);
        assert!(job.exchanges[0].is_aligned(STAGE, Epoch(1)));
        assert!(run_ahead < 63 * 200, "{run_ahead} records of the next epoch are queued");
    }
}

#[test]
fn a_blocked_stage_does_not_hold_up_another_on_the_same_connection() {
    let exchange = |here| Exchange::new(WorkerIndex(here), Routes::new(2, None), Stage(2), QueueBound::Bytes(1));
    let mut job = Job { exchanges: vec![exchange(0), exchange(1)], ..Job::new(2, None, USUAL_BOUND) };
    (0..10).for_each(|number| job.send(0, 1, Epoch(1), number));
    for _ in 0..100 {
        let parcel = Parcel::new(EdgeId(1), WorkerIndex(1), b"record".into(), 1);
        job.exchanges[0].send(Stage(2), parcel);
        (0..2).for_each(|_| job.carry(|| true));
        let delivery = job.exchanges[1].next_delivery(Stage(2)).unwrap();
        job.exchanges[1].drained(job.now, &delivery, Portion { bytes: delivery.records.len(), records: 1 });
    }
}

#[test]
fn one_busy_channel_among_64_can_keep_its_receiver_at_work_across_a_long_link() {
    const RECORDS_A_STEP: usize = 100;
    let mut job = Job::new(65, Some(65), USUAL_BOUND);
    let mut taken = 0;
    for _ in 0..1000 {
        job.fill(1, Epoch(1));
        job.carry(|| true);
        // A message takes 20 ms each way, in which the receiver can do a step's records.
        let step_ends = job.now + Duration::from_millis(20);
        for _ in 0..RECORDS_A_STEP {
            job.now += Duration::from_millis(20) / RECORDS_A_STEP as u32;
            taken += job.take(0).iter().count();
        }
        job.now = step_ends;
    }
    assert!(taken > 900 * RECORDS_A_STEP, "it got {taken} records");
}

#[test]
fn a_window_narrows_while_alignment_is_slow_and_widens_when_it_is_quick_again() {
    let (mut window, mut now) = (Window::new(QueueBound::Time(Duration::from_secs(1)), 1), Moment::default());
    let mut after_alignments_of = |seconds| {
        for _ in 0..30 {
            window.note_alignment(Duration::from_secs(seconds));
            window.observe(now, 1000, true);
            now += Duration::from_secs(1);
        }
        window.channel_bytes()
    };
    assert_eq!([4, 8, 0].map(&mut after_alignments_of), [1000, 100, 1000]);
}
