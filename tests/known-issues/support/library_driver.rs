//! Usage: `library_driver CREDENTIAL ADDRESS,...`. Runs one library call for each line of standard input, and prints
//! its result. The calls are `open HANDLE PATH` and `append HANDLE TEXT REPEAT_COUNT`.

use std::collections::HashMap;

use stripefs_client::{Bytes, Client, ClientOptions, File, OpenOptions, Result};

async fn run_call(client: &Client, files: &mut HashMap<String, File>, line: &str) -> Result<String> {
    match line.split(' ').collect::<Vec<_>>()[..] {
        ["open", handle, path] => {
            let file = client.get_file_system().open_file(path, &OpenOptions::for_creating(0o644)).await?;
            files.insert(handle.into(), file);
            Ok(String::new())
        }
        ["append", handle, text, repeat_count] => {
            let data = Bytes::from(text.repeat(repeat_count.parse().expect("REPEAT_COUNT must be a number")));
            Ok(files[handle].append_data(data).await?.to_string())
        }
        _ => panic!("unknown call {line:?}"),
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() -> std::result::Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let addresses = arguments[2].split(',').map(str::parse).collect::<std::result::Result<_, _>>()?;
    let client = Client::connect(&ClientOptions::new(addresses, &arguments[1])).await?;
    let mut files = HashMap::new();
    for line in std::io::stdin().lines() {
        match run_call(&client, &mut files, &line?).await {
            Ok(text) => println!("ok {text}"),
            Err(error) => println!("error: {error}"),
        }
    }
    Ok(())
}
