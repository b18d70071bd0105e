//! Slowly reading every copy, so that rot is found while the other copies are still sound.

use std::collections::BTreeSet;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::extents::CopyId;

use super::files::NAMES;
use super::{Server, copy_of_file};
use crate::blocks;

const LONGEST_PASS_SECONDS: u64 = 7 * 24 * 3600;
/// Even the smallest copy is charged this much, for opening it and for the wake-up.
const LEAST_COST_BYTES: u64 = 256 << 10;
/// The rest between two listings of the folder. It grows with the folder, so that they cost next to nothing.
const LEAST_ROLL_CALL_PAUSE: Duration = Duration::from_secs(10);
const ROLL_CALL_PAUSE_PER_COPY: Duration = Duration::from_millis(1);

impl Server {
    /// Reports copies that somebody has deleted. Reads and writes of a file that is open would never notice.
    pub(super) async fn call_the_roll(self: Rc<Self>) {
        let mut pause = LEAST_ROLL_CALL_PAUSE;
        loop {
            self.host.sleep(pause).await;
            // Taken before the listing, which must therefore have them all.
            let mut due = self.inventory.borrow().copies();
            due.retain(|&copy| self.blocks_due(copy) > 0);
            pause = LEAST_ROLL_CALL_PAUSE.max(ROLL_CALL_PAUSE_PER_COPY * due.len() as u32);
            let present: BTreeSet<_> = match NAMES.list(&*self.host.disk()).await {
                Ok(files) => files.iter().filter_map(|(name, _)| copy_of_file(name)).collect(),
                Err(error) if error.kind() == io::ErrorKind::NotFound => BTreeSet::new(),
                Err(_) => continue,
            };
            // A copy that was dropped while its name was damaged could not be deleted then.
            for &copy in present.iter().filter(|&&copy| self.inventory.borrow().is_dropped(copy)) {
                self.files.adopt(copy);
                self.doomed.borrow_mut().insert(copy);
                self.wake_remover.notify_one();
            }
            let absent = due.into_iter().filter(|copy| !present.contains(copy));
            let damage = absent.filter_map(|copy| Some((self.inventory.borrow().sound(copy)?.extent, copy)));
            self.damage.borrow_mut().extend(damage);
            self.report_damage().await;
        }
    }

    pub(super) async fn scrub(self: Rc<Self>) {
        loop {
            self.host.sleep(self.settings.scrub_pause).await;
            let (mut copies, bytes) = (self.inventory.borrow().copies(), self.inventory.borrow().sealed_bytes());
            let bytes_per_second = self.settings.scrub_bytes_per_second.max(bytes / LONGEST_PASS_SECONDS).max(1);
            // A store that restarts often would otherwise never reach its newest copies.
            let start = self.host.random() as usize % copies.len().max(1);
            copies.rotate_left(start);
            for copy in copies {
                self.scrub_copy(copy, bytes_per_second).await;
                self.report_damage().await;
            }
        }
    }

    async fn scrub_copy(&self, copy: CopyId, bytes_per_second: u64) {
        let end = self.blocks_due(copy);
        self.files.forget_handle(copy);
        self.files.drop_cache(copy).await;
        for piece in blocks::pieces(0..end) {
            let cost = blocks::stored_bytes(piece.end - piece.start).max(LEAST_COST_BYTES);
            self.host.sleep(Duration::from_secs_f64(cost as f64 / bytes_per_second as f64)).await;
            let Some(duty) = self.inventory.borrow().sound(copy) else { return };
            if !self.verify(duty.extent, copy, piece).await {
                return;
            }
        }
    }
}
