name: Tidelock hunt
description: Searches a scenario for a failure, and uploads a report and a bundle that replays it

inputs:
  scenario:
    description: The scenario's file
    required: true
  core-time:
    description: How much processor time the search may take
    default: 10min
  arguments:
    description: More arguments for `tidelock hunt`, such as `--pack`
    default: ""
  tidelock:
    description: A binary to use. By default it is built from the same commit as this action, which needs rustup
    default: ""
  artifact:
    description: The name under which the results are uploaded. A bundle holds every file that its run read
    default: tidelock

runs:
  using: composite
  steps:
    - if: inputs.tidelock == ''
      shell: bash
      working-directory: ${{ github.action_path }}
      run: cargo build --locked --release --package tidelock --no-default-features
    - shell: bash
      env:
        TIDELOCK: ${{ inputs.tidelock || format('{0}/target/release/tidelock', github.action_path) }}
        SCENARIO: ${{ inputs.scenario }}
        CORE_TIME: ${{ inputs.core-time }}
        ARGUMENTS: ${{ inputs.arguments }}
        OUT: ${{ runner.temp }}/${{ inputs.artifact }}
      # xargs heeds quotes, and expands nothing.
      run: |
        words=$(mktemp)
        xargs --no-run-if-empty printf '%s\0' <<< "$ARGUMENTS" > "$words" || exit 2
        mapfile -d '' arguments < "$words"
        rm "$words"
        "$GITHUB_ACTION_PATH/docs/deploy/hunt.sh" "$SCENARIO" "$OUT" --core-time "$CORE_TIME" "${arguments[@]}"
    - if: always()
      uses: actions/upload-artifact@v4
      with:
        name: ${{ inputs.artifact }}
        path: ${{ runner.temp }}/${{ inputs.artifact }}
        if-no-files-found: ignore
