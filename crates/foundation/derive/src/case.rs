//! The rules of `serde(rename_all)`. Checkpoints record names, so these must give just what serde gives.

/// The name of a variant or a field under `rule`. `None` if there is no such rule.
pub fn renamed(rule: &str, name: &str, is_variant: bool) -> Option<String> {
    let snake = if is_variant { words_of(name) } else { name.to_owned() };
    let pascal = if is_variant { name.to_owned() } else { name.split('_').map(capitalized).collect() };
    Some(match rule {
        "lowercase" if is_variant => name.to_ascii_lowercase(),
        "UPPERCASE" => name.to_ascii_uppercase(),
        "PascalCase" => pascal,
        "camelCase" => with_first(&pascal, char::to_ascii_lowercase),
        "lowercase" | "snake_case" => snake,
        "SCREAMING_SNAKE_CASE" => snake.to_ascii_uppercase(),
        "kebab-case" => snake.replace('_', "-"),
        "SCREAMING-KEBAB-CASE" => snake.to_ascii_uppercase().replace('_', "-"),
        _ => return None,
    })
}

fn words_of(variant: &str) -> String {
    let with_gap = |(place, letter): (usize, char)| {
        (place > 0 && letter.is_uppercase()).then_some('_').into_iter().chain([letter.to_ascii_lowercase()])
    };
    variant.char_indices().flat_map(with_gap).collect()
}

fn capitalized(word: &str) -> String {
    with_first(word, char::to_ascii_uppercase)
}

fn with_first(word: &str, change: fn(&char) -> char) -> String {
    let mut letters = word.chars();
    letters.next().iter().map(change).chain(letters).collect()
}
