//! Query strings that share their definition with the command line.

/// Reads query parameters as the options of the command line, with `_` for `-`. A parameter may repeat.
pub(crate) fn parse_arguments<T: clap::Args>(parameters: Vec<(String, String)>) -> Result<T, String> {
    let command = T::augment_args(clap::Command::new("query").no_binary_name(true).args_override_self(true));
    let mut words = Vec::new();
    for (name, value) in parameters {
        let option = name.replace('_', "-");
        let argument = command.get_arguments().find(|argument| argument.get_long() == Some(&option));
        let argument = argument.ok_or_else(|| format!("unknown query parameter {name:?}"))?;
        if argument.get_action().takes_values() {
            words.push(format!("--{option}={value}"));
        } else if value.parse().map_err(|_| format!("{name} must be true or false, not {value:?}"))? {
            words.push(format!("--{option}"));
        }
    }
    let arguments = command.try_get_matches_from(words).and_then(|matches| T::from_arg_matches(&matches));
    arguments.map_err(|error| {
        // The first paragraph has the cause, and the others the usage of a command.
        let text = error.to_string();
        let lines = text.trim_start_matches("error: ").lines().take_while(|line| !line.is_empty());
        Vec::from_iter(lines.map(str::trim)).join(" ")
    })
}
