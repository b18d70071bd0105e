//! `weir --help`, with the commands in groups. Clap can list them under one heading only.

use clap::Command;

/// A command that is in none comes last.
const GROUPS: [(&str, &str); 7] = [
    ("Starting", "demo new explain up status down"),
    ("Jobs", "job upgrade import lookup savepoint epoch table idle skip-lost"),
    ("Changing a cluster", "settings set interval plan rescale add drain remove restart raise-version"),
    ("Real machines", "configure format machine credentials user"),
    ("Backups", "backup restore topic reincarnate take-over"),
    ("Checking and measuring", "load verify meters bench measure chaos"),
    ("Other", ""),
];

pub fn grouped(weir: Command) -> Command {
    let place = |name: &str| {
        let mut groups = GROUPS.iter().enumerate();
        let found = groups.find_map(|(group, (_, names))| Some((group, names.split(' ').position(|it| it == name)?)));
        found.unwrap_or((GROUPS.len() - 1, 0))
    };
    let shown = weir.get_subcommands().filter(|command| !command.is_hide_set());
    let mut commands = Vec::from_iter(shown.map(|command| (place(command.get_name()), command)));
    commands.sort_by_key(|(place, _)| *place);
    let mut text = "{about-with-newline}\n{usage-heading} {usage}\n".to_owned();
    for group in commands.chunk_by(|(one, _), (other, _)| one.0 == other.0) {
        text += &format!("\n{}:\n", GROUPS[group[0].0.0].0);
        for (_, command) in group {
            text += &format!("  {:15}{}\n", command.get_name(), command.get_about().unwrap_or_default());
        }
    }
    weir.help_template(text + "\nOptions:\n{options}\n\n`weir help COMMAND` tells more.")
}
