use std::cell::RefCell;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Command, Stdio};

/// Apache Kafka's own producer and administration client, in a process that obeys the commands in `Client.java`.
pub struct JavaClient {
    process: Child,
    answers: RefCell<BufReader<ChildStdout>>,
}

impl JavaClient {
    pub(super) fn start(command: &mut Command) -> JavaClient {
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        JavaClient { answers: RefCell::new(BufReader::new(process.stdout.take().unwrap())), process }
    }

    /// Carries out commands, which semicolons separate, and waits for each.
    pub fn run(&self, commands: &str) {
        for command in commands.split(';').map(str::trim) {
            writeln!(self.process.stdin.as_ref().unwrap(), "{command}").unwrap();
            let mut answer = String::new();
            self.answers.borrow_mut().read_line(&mut answer).unwrap();
            assert_eq!(answer, "done\n", "`{command}` failed");
        }
    }
}

impl Drop for JavaClient {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
