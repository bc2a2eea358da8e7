const STORAGE_KEY = "vuora-session-link";

/**
 * The parameters in the fragment of the viewer's URL, which no server receives. They move to the tab's storage, so that
 * a reload finds them and neither the address bar nor a bookmark shows them.
 */
export class SessionLink {
  readonly #parameters: URLSearchParams;

  constructor() {
    this.#parameters = new URLSearchParams(
      location.hash.slice(1) || (accessStorage((storage) => storage.getItem(STORAGE_KEY)) ?? ""),
    );
    this.#saveParameters();
    history.replaceState(null, "", location.pathname + location.search);
  }

  get token(): string | null {
    return this.#parameters.get("token");
  }

  get gateways(): string[] {
    return this.#parameters.getAll("gateway");
  }

  get secret(): string | undefined {
    return this.#parameters.get("secret") ?? undefined;
  }

  /** The path is fixed, because a link must not choose where the page posts with the user's cookies. */
  async fetchToken(): Promise<string> {
    const response = await fetch("renew", { method: "POST", body: this.token, mode: "same-origin" });
    if (!response.ok) throw new Error(`the broker answered with the status ${response.status}`);
    return response.text();
  }

  saveToken(token: string): void {
    this.#parameters.set("token", token);
    this.#saveParameters();
  }

  #saveParameters(): void {
    accessStorage((storage) => storage.setItem(STORAGE_KEY, this.#parameters.toString()));
  }
}

/** A browser that blocks site data throws on any access. Only a reload needs the storage. */
function accessStorage<Value>(access: (storage: Storage) => Value): Value | undefined {
  try {
    return access(sessionStorage);
  } catch {
    return undefined;
  }
}
