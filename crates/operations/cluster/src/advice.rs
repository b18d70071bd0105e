//! Makes advice fit an added job.
//!
//! A job's program does not know the job's name, and may be of an earlier release. So the commands that it advises are
//! completed where they are shown. Without `--name`, each would act on the first job.

/// The commands that take `--name`.
const OF_ONE_JOB: [&str; 9] =
    ["upgrade", "savepoint", "lookup", "epoch", "table", "idle", "skip-lost", "rescale", "interval"];

/// Has each such command that `text` gives in backticks name the added `job`.
pub fn for_job(text: &str, job: &str) -> String {
    let mut parts = text.split("`weir ");
    let mut advice = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let lacks_name = |(command, _): &(&str, &str)| {
            let mut words = command.split(' ');
            words.next().is_some_and(|it| OF_ONE_JOB.contains(&it)) && words.all(|it| it != "--name")
        };
        advice += &match part.split_once('`').filter(lacks_name) {
            Some((command, rest)) => format!("`weir {command} --name {job}`{rest}"),
            None => format!("`weir {part}"),
        };
    }
    advice
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_the_commands_that_would_act_on_the_first_job_get_a_name() {
        assert_eq!(
            super::for_job(
                "`v` fails: see `weir status`, `weir upgrade --cancel` or `weir idle x --name j`. `weir ",
                "j"
            ),
            "`v` fails: see `weir status`, `weir upgrade --cancel --name j` or `weir idle x --name j`. `weir "
        );
    }
}
