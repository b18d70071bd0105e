//! What each kind of fault does.

use std::time::Duration;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::Nemesis;
use crate::Kind;
use crate::schedule::Fault;

impl Nemesis<'_> {
    /// A fault that finds nothing to strike, such as a process that is already dead, is not counted.
    pub(super) fn strike(&mut self, fault: &Fault) -> Result<()> {
        let dice = &mut SmallRng::seed_from_u64(fault.details);
        let leader = self.leaders.iter().find(|leader| Some(leader.role) == fault.leader);
        let victim = leader.map_or(fault.machines[0], |leader| self.index_of(leader));
        let others: Vec<_> = fault.machines.iter().copied().filter(|&machine| machine != victim).collect();
        let was_down = self.machines[victim].is_down;

        // A duty cycle would wake whatever these freeze.
        match fault.kind {
            Kind::PauseProcess | Kind::PauseMachine => self.machines[victim].duty_cycle = None,
            Kind::Zombie | Kind::CrashPoint | Kind::SettlingLog => {
                self.machines.iter_mut().for_each(|patient| patient.duty_cycle = None)
            }
            _ => {}
        }
        let story = match fault.kind {
            Kind::KillAll => Some(self.kill_all()?),
            Kind::Zombie => self.make_zombie(dice)?,
            Kind::CrashPoint => self.crash_at_point(dice)?,
            Kind::SettlingLog => self.crash_while_settling(dice)?,
            Kind::EmptyDisk => Some(self.empty_disk(victim)?),
            Kind::OldDisk => Some(self.old_disk(victim)?),
            Kind::CorruptDisk => self.corrupt_disk(victim, dice)?,
            _ if was_down => None,
            Kind::KillProcess => self.kill_process(victim, fault.role, dice),
            Kind::PauseProcess => self.pause_process(victim, fault.role, dice),
            Kind::KillMachine => Some(self.kill_machine(victim)?),
            Kind::PauseMachine => Some(self.pause_machine(victim)?),
            Kind::Isolate => Some(self.cut(&[victim], &others, Ways::Both)),
            Kind::Partition => Some(self.cut(&[victim, others[0]], &others[1..], Ways::Both)),
            Kind::OneWay => Some(self.cut(&[victim], &others, [Ways::Out, Ways::In][dice.random_range(0..2)])),
            Kind::PartialCut => {
                let ways = [Ways::Both, Ways::Out, Ways::In][dice.random_range(0..3)];
                Some(self.cut(&[victim], &others[..dice.random_range(1..others.len())], ways))
            }
            Kind::SlowLink => Some(self.slow_link(victim, dice)),
            Kind::SlowDisk => Some(self.slow_disk(victim, dice)),
            Kind::NarrowLink => Some(self.narrow_link(victim, dice)),
            Kind::LossyLink => Some(self.lose_packets(victim, dice)),
            Kind::NarrowDisk => Some(self.narrow_disk(victim, dice)),
            Kind::SlowProcessor => Some(self.slow_processor(victim, dice)?),
            Kind::FullDisk => Some(self.fill_disk(victim)),
            Kind::ClockJump => Some(self.jump_clock(victim, dice)),
        };
        self.impose()?;
        story.into_iter().for_each(|story| self.note_fault(fault.kind, story));
        Ok(())
    }

    fn cut(&mut self, side: &[usize], others: &[usize], ways: Ways) -> String {
        for &machine in side {
            let patient = self.harm(machine);
            patient.cut_to.extend(others.iter().filter(|_| ways != Ways::In));
            patient.cut_from.extend(others.iter().filter(|_| ways != Ways::Out));
        }
        let verb = match ways {
            Ways::Both => "cut off from",
            Ways::Out => "unable to send to",
            Ways::In => "unable to hear",
        };
        format!("{}: {verb} {}", self.names(side), self.names(others))
    }

    fn slow_link(&mut self, machine: usize, dice: &mut SmallRng) -> String {
        let patient = self.harm(machine);
        patient.link_delay = Duration::from_millis([20, 100, 400, 1000][dice.random_range(0..4)]);
        format!("{}: every link takes {:?} longer each way", patient.name, patient.link_delay)
    }

    fn jump_clock(&mut self, machine: usize, dice: &mut SmallRng) -> String {
        let patient = self.harm(machine);
        let seconds = dice.random_range(-3600..=3600);
        patient.injected.clock_offset_ms = seconds * 1000;
        format!("{}: its clock jumps by {seconds} s", patient.name)
    }

    fn names(&self, machines: &[usize]) -> String {
        let mut names: Vec<_> = machines.iter().map(|&machine| self.machines[machine].name.as_str()).collect();
        names.sort_unstable();
        names.join(", ")
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Ways {
    Both,
    Out,
    In,
}
