"""What the status says of releases."""

from corrow.cli.release_report import lines


def line_for(releases, **more):
    upgrade = {"finalised": "0.5.0", "next": releases[0], "behind": []}
    (line,) = lines({"upgrade": upgrade, "nodes": [{"release": each} for each in releases], **more})
    return line


def test_it_names_every_release_that_runs():
    assert "all nodes run 0.6.1, and" in line_for(["0.6.1", "0.6.1"])
    assert line_for(["0.6.1", "0.6.0"]).endswith(
        "0.6.0 or 0.6.1, and can go back until `corrow finalise 0.6.0`"
    )


def test_it_does_not_offer_going_back_during_a_recovery():
    line = line_for(["0.6.1"], restore={"recovery": {"doubts": []}})
    assert line == "Release: finalised at 0.5.0 or later, as the recovery will tell"
