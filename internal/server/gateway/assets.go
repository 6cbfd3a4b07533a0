package gateway

import (
	"embed"
	"net/http"
	"path"
)

// assetPolicy may allow 'self', because stored content never has a script or stylesheet type and nosniff is set.
const assetPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

//go:embed assets
var assets embed.FS

// addAssetRoutes adds the two pages, and each script, style sheet and specification under its name.
func addAssetRoutes(routes map[string]handler) {
	routes["GET /{$}"], routes["GET /deposit"] = newAssetHandler("dashboard.html", htmlType[0]), newAssetHandler("deposit.html", htmlType[0])
	contentTypes := map[string]string{".js": "text/javascript; charset=utf-8", ".css": "text/css; charset=utf-8", ".yaml": "application/yaml"}
	entries, _ := assets.ReadDir("assets") // The directory is embedded.
	for _, entry := range entries {
		if contentType := contentTypes[path.Ext(entry.Name())]; contentType != "" {
			routes["GET /"+entry.Name()] = newAssetHandler(entry.Name(), contentType)
		}
	}
}

func newAssetHandler(name, contentType string) handler {
	return func(w http.ResponseWriter, _ *http.Request) error {
		content, err := assets.ReadFile("assets/" + name)
		if err != nil {
			return err
		}
		w.Header().Set("Content-Security-Policy", assetPolicy)
		writeBody(w, http.StatusOK, []string{contentType}, content)
		return nil
	}
}
