"""The emulated machines themselves, on which the other tests in this folder rely."""


def test_a_file_on_nfs_outlasts_the_power_of_the_guest_that_wrote_it(new_guests):
    guests = new_guests(2).start_nfs()
    guests.run(1, "echo three >/nfs3/old; echo four >/nfs4/new")
    guests.power_off(1)
    assert guests.run(0, "cat /disk/export/old /disk/export/new") == "three\nfour\n"
    guests.boot(1)
    assert guests.start_nfs(1).run(1, "cat /nfs4/old /nfs3/new") == "three\nfour\n"
