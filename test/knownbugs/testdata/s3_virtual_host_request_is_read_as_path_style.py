"""A virtual-host request must change no other object than its own.

Steps: store archive/shot. Send two PUTs of the key "archive/shot" to the gateway's loopback address, with a Host that no --domain covers:
one for a bucket that does not exist, and one for the bucket "archive".
Expected: the key "shot" of the bucket "archive" is unchanged.
CONTROL=1 uses the domain localhost, which --domain covers.
"""

from lib.harness import IS_CONTROL, check_promise, start_cluster

DOMAIN = "localhost" if IS_CONTROL else "s3.invalid"

with start_cluster() as cluster:
    s3, misread_hosts = cluster.create_s3_client(), []
    s3.put("archive")
    for host in (f"absent.{DOMAIN}", f"archive.{DOMAIN}"):
        s3.put("archive/shot", b"master")
        s3.send("PUT", "archive/shot", b"draft", headers={"host": host})
        if s3.send("GET", "archive/shot")[1] == b"draft":
            misread_hosts.append(host)
    check_promise(not misread_hosts, f'PUTs of the key "archive/shot" to {misread_hosts} replaced the key "shot" of the bucket "archive"')
